//! Detects that this process was restored from a memory snapshot, of itself or of its virtual machine.
//!
//! The copy shares nonces, round ids and TLS keys with the original, so it replaces its whole
//! memory by executing itself again. The layout is that of Linux's `vmclock-abi.h`.

use std::{
    convert::Infallible,
    fs::File,
    io,
    os::{
        fd::OwnedFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::Path,
    time::UNIX_EPOCH,
};

use rand::{
    Rng, SeedableRng, TryCryptoRng, TryRng,
    rand_core::UnwrapErr,
    rngs::{StdRng, SysRng},
};

use crate::restart_process;

const DEFAULT_DEVICE: &str = "/dev/vmclock0";
const MAGIC: &[u8] = b"VCLK";
const FLAGS_OFFSET: usize = 24;
const COUNTER_OFFSET: usize = 104;
const FLAG_COUNTER_PRESENT: u64 = 1 << 8;

/// A kernel object that is no part of the process's memory. The restore of a process checkpoint
/// creates the pipe again, and no system call sets a pipe's inode number or change time.
#[derive(Debug)]
struct ProcessMarker {
    reader: File,
    /// A checkpoint tool takes a pipe with only one end for a connection to another process.
    _writer: io::PipeWriter,
    identity: PipeIdentity,
}

/// The inode number, and the change time in seconds and nanoseconds. Numbers repeat after a reboot.
type PipeIdentity = (u64, i64, i64);

impl ProcessMarker {
    fn create() -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        let reader = File::from(OwnedFd::from(reader));
        Ok(Self {
            identity: read_identity(&reader)?,
            reader,
            _writer: writer,
        })
    }

    fn is_original(&self) -> bool {
        read_identity(&self.reader).is_ok_and(|identity| identity == self.identity)
    }
}

fn read_identity(pipe: &File) -> io::Result<PipeIdentity> {
    let metadata = pipe.metadata()?;
    Ok((metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
}

/// The hypervisor's VM generation counter, and the kernel's identity of this process.
#[derive(Debug)]
pub struct VmGeneration {
    marker: ProcessMarker,
    /// The device and its counter at the start. `None` if the machine has no counter.
    source: Option<(File, u64)>,
}

impl VmGeneration {
    /// Call this before generating any secret. `device` is the setting `vmclock_device`, which
    /// makes the counter mandatory.
    pub fn open(device: Option<&Path>) -> io::Result<Self> {
        let path = device.unwrap_or(Path::new(DEFAULT_DEVICE));
        let result = File::open(path).and_then(|file| Ok((read_counter(&file)?, file)));
        let source = match result {
            Ok((counter, file)) => {
                tracing::info!(device = %path.display(), counter, "monitoring the VM generation counter");
                Some((file, counter))
            }
            Err(error) if device.is_some() => {
                let message = format!("cannot use vmclock_device {}: {error}", path.display());
                return Err(io::Error::new(error.kind(), message));
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => {
                tracing::warn!(device = DEFAULT_DEVICE, %error, "cannot detect a restored memory snapshot");
                None
            }
        };
        let marker = ProcessMarker::create()?;
        Ok(Self { marker, source })
    }

    /// Returns only if no restore is detected. Call it between computing a message and sending
    /// it: after a snapshot that is taken later than the call, all copies send the same message.
    pub fn restart_if_changed(&self) {
        if !self.marker.is_original() {
            tracing::warn!("restored from a process checkpoint; restarting");
            restart_process();
        }
        let Some((file, initial_counter)) = &self.source else {
            return;
        };
        match read_counter(file) {
            Ok(counter) if counter == *initial_counter => return,
            Ok(counter) => {
                tracing::warn!(
                    initial_counter,
                    counter,
                    "restored from a memory snapshot; restarting"
                );
            }
            Err(error) => {
                tracing::error!(%error, "cannot read the VM generation counter; restarting")
            }
        }
        restart_process();
    }

    /// Returns the generator for nonces and boot ids.
    pub fn create_rng(&self) -> GenerationRng {
        let mask = self.source.as_ref().map(|(_, counter)| {
            let unix_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
            let mut seed = [0; 32];
            seed[..8].copy_from_slice(&counter.to_le_bytes());
            seed[16..].copy_from_slice(&unix_ns.to_le_bytes());
            StdRng::from_seed(seed)
        });
        GenerationRng { mask }
    }
}

/// The kernel repeats the read until it has a consistent copy of the page.
fn read_counter(file: &File) -> io::Result<u64> {
    let mut page = [0; COUNTER_OFFSET + 8];
    file.read_exact_at(&mut page, 0)?;
    let read_field =
        |offset: usize| u64::from_le_bytes(std::array::from_fn(|index| page[offset + index]));
    if !page.starts_with(MAGIC) || read_field(FLAGS_OFFSET) & FLAG_COUNTER_PRESENT == 0 {
        return Err(io::Error::other("the device has no VM generation counter"));
    }
    Ok(read_field(COUNTER_OFFSET))
}

/// The operating system's generator, XORed with a stream that depends on the generation and the
/// start time. The kernel's own state is part of a snapshot too, and may not be reseeded yet.
pub struct GenerationRng {
    mask: Option<StdRng>,
}

impl TryRng for GenerationRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.next_u64() as u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        let mut bytes = [0; 8];
        self.fill_bytes(&mut bytes);
        Ok(u64::from_le_bytes(bytes))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        UnwrapErr(SysRng).fill_bytes(bytes);
        if let Some(mask) = &mut self.mask {
            for byte in bytes {
                *byte ^= mask.next_u32() as u8;
            }
        }
        Ok(())
    }
}

impl TryCryptoRng for GenerationRng {}
