//! CPU time and resident memory of processes, from `/proc`.

use std::collections::{BTreeMap, HashMap};

use procfs::{CurrentSI, KernelStats, process::Process};
use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    pub process_count: usize,
    pub user_cpu_s: f64,
    pub system_cpu_s: f64,
    pub total_resident_mb: f64,
    pub max_resident_mb: f64,
    /// Without the pages of the executable and its libraries, which all nodes share.
    pub max_anonymous_mb: f64,
}

impl Usage {
    /// Returns the usage since the process started, or `None` if it has ended. The kernel rounds
    /// CPU times down to a tick, which cancels out in differences summed over many processes.
    pub fn read_process(pid: u32) -> Option<Self> {
        let process = Process::new(pid.try_into().ok()?).ok()?;
        let (stat, memory) = (process.stat().ok()?, process.statm().ok()?);
        let ticks_per_s = procfs::ticks_per_second() as f64;
        let mb_per_page = procfs::page_size() as f64 / 1e6;
        let resident_mb = memory.resident as f64 * mb_per_page;
        (stat.state != 'Z').then_some(Self {
            process_count: 1,
            user_cpu_s: stat.utime as f64 / ticks_per_s,
            system_cpu_s: stat.stime as f64 / ticks_per_s,
            total_resident_mb: resident_mb,
            max_resident_mb: resident_mb,
            max_anonymous_mb: memory.resident.saturating_sub(memory.shared) as f64 * mb_per_page,
        })
    }

    pub fn get_cpu_s(&self) -> f64 {
        self.user_cpu_s + self.system_cpu_s
    }

    pub fn add_usage(&mut self, other: &Self) {
        self.process_count += other.process_count;
        self.user_cpu_s += other.user_cpu_s;
        self.system_cpu_s += other.system_cpu_s;
        self.total_resident_mb += other.total_resident_mb;
        self.max_resident_mb = self.max_resident_mb.max(other.max_resident_mb);
        self.max_anonymous_mb = self.max_anonymous_mb.max(other.max_anonymous_mb);
    }
}

/// Measures CPU time and peak memory over an interval in which processes start and end.
pub struct UsageMeter {
    processes: HashMap<u32, MeteredProcess>,
}

struct MeteredProcess {
    label: String,
    initial: Usage,
    latest: Usage,
}

impl UsageMeter {
    /// Each process is a label, by which the results are summed, and a process id.
    pub fn start(processes: impl IntoIterator<Item = (String, u32)>) -> Self {
        let mut meter = Self {
            processes: HashMap::new(),
        };
        meter.sample_processes(processes);
        for process in meter.processes.values_mut() {
            process.initial = process.latest;
        }
        meter
    }

    /// Call this before a process is killed: its last sample stands for it. A process that is new
    /// to the meter is charged from its own start.
    pub fn sample_processes(&mut self, processes: impl IntoIterator<Item = (String, u32)>) {
        for (label, pid) in processes {
            let Some(usage) = Usage::read_process(pid) else {
                continue;
            };
            let process = self.processes.entry(pid).or_insert(MeteredProcess {
                label,
                initial: Usage::default(),
                latest: usage,
            });
            process.latest = Usage {
                max_resident_mb: usage.max_resident_mb.max(process.latest.max_resident_mb),
                max_anonymous_mb: usage.max_anonymous_mb.max(process.latest.max_anonymous_mb),
                ..usage
            };
        }
    }

    pub fn get_usage_by_label(&self) -> BTreeMap<String, Usage> {
        let mut totals = BTreeMap::<_, Usage>::new();
        for process in self.processes.values() {
            let total = totals.entry(process.label.clone()).or_default();
            total.add_usage(&Usage {
                user_cpu_s: process.latest.user_cpu_s - process.initial.user_cpu_s,
                system_cpu_s: process.latest.system_cpu_s - process.initial.system_cpu_s,
                ..process.latest
            });
        }
        totals
    }
}

/// Returns the busy time of all processors since boot, which reveals other work on the machine.
pub fn read_machine_cpu_s() -> anyhow::Result<f64> {
    let time = KernelStats::current()?.total;
    let interrupt_ticks = time.irq.unwrap_or(0) + time.softirq.unwrap_or(0);
    let ticks = time.user + time.nice + time.system + interrupt_ticks;
    Ok(ticks as f64 / procfs::ticks_per_second() as f64)
}
