//! The store's only `unsafe` code.

use std::{fs::File, io};

use memmap2::{Advice, Mmap, MmapOptions};

/// Maps the first `length` bytes of a run, for reads at random offsets.
#[allow(unsafe_code)]
pub(super) fn map_immutable_file(file: &File, length: usize) -> io::Result<Mmap> {
    // SAFETY: a run gets its name when it is complete, and is then only read or unlinked. The lock of
    // the data directory excludes other gateways. No byte of the map is used as an index or a length.
    let map = unsafe { MmapOptions::new().len(length).map(file)? };
    map.advise(Advice::Random)?;
    Ok(map)
}
