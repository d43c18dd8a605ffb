//! The modelled CPUs and network interfaces of a deployment, for the seeds that measure latency.
//!
//! The work for a frame is charged to its sender, and its bytes to both ends.
//! A node's connections share its bandwidth
//! equally, and small frames overtake large ones, as the transport lets them.

use std::time::Duration;

use frostproof_protocol::Role;
use frostproof_store::Command;

use super::{network::SocketIndex, node::NodeIndex, plan::draw_delay, simulation::Simulation};

const LOCAL_DELAY: Duration = Duration::from_micros(500);
/// One way, for two thirds of the signers.
const DISTANT_DELAY: Duration = Duration::from_millis(40);
const MAX_SMALL_FRAME_BYTES: usize = 16 << 10;
/// The write to disk. Large commands reach the followers before they enter the log.
const LOG_TIME_PER_BYTE: Duration = Duration::from_nanos(1);

struct Machine {
    nanoseconds_per_sent_frame: f64,
    nanoseconds_per_byte: f64,
    bytes_per_second: f64,
}

/// A signer spends 0.3 ms on a round. It hashes large statements on another thread.
/// The registry's machines have eight cores.
fn get_machine(role: Role) -> Machine {
    match role {
        Role::Signer => Machine {
            nanoseconds_per_sent_frame: 300_000.0,
            nanoseconds_per_byte: 1.0,
            bytes_per_second: 1e9 / 8.0,
        },
        Role::Coordinator | Role::Gateway => Machine {
            nanoseconds_per_sent_frame: 10_000.0,
            nanoseconds_per_byte: 0.25,
            bytes_per_second: 1e10 / 8.0,
        },
    }
}

#[derive(Default)]
pub(super) struct Usage {
    pub busy_until: Duration,
    /// The end of each transmission in progress, by receiving socket and by whether it is large.
    transmissions: Vec<(SocketIndex, bool, Duration)>,
}

impl Simulation {
    /// The log is first in, first out.
    pub fn draw_commit_delay(&mut self, commands: impl IntoIterator<Item = Command>) -> Duration {
        self.log_busy_until = self.log_busy_until.max(self.now);
        if self.plan.has_resource_limits {
            for command in commands {
                self.log_busy_until += LOG_TIME_PER_BYTE * command.encode().len() as u32;
            }
        }
        self.log_busy_until - self.now + draw_delay(&mut self.rng, self.plan.max_commit_delay)
    }

    pub fn charge_cpu(&mut self, index: NodeIndex, frame_bytes: usize, is_sent: bool) {
        if self.plan.has_resource_limits {
            let node = &mut self.nodes[index];
            let machine = get_machine(node.role);
            let nanoseconds = machine.nanoseconds_per_sent_frame * f64::from(is_sent)
                + machine.nanoseconds_per_byte * frame_bytes as f64;
            node.usage.busy_until =
                node.usage.busy_until.max(self.now) + Duration::from_nanos(nanoseconds as u64);
        }
    }

    /// Returns the delay until a frame that is sent now has arrived at `socket`.
    pub fn transmit_frame(&mut self, socket: SocketIndex, frame_bytes: usize) -> Duration {
        let ends = [
            self.network.get_peer(socket),
            self.network.sockets[socket].node,
        ];
        self.charge_cpu(ends[0], frame_bytes, true);
        let is_distant = ends
            .iter()
            .any(|end| self.nodes[*end].role == Role::Signer && end % 3 != 0);
        let [sender, receiver] = ends.map(|end| get_machine(self.nodes[end].role));
        let is_from_coordinator = self.nodes[ends[0]].role == Role::Coordinator;
        let Usage {
            busy_until,
            transmissions,
        } = &mut self.nodes[ends[0]].usage;
        let is_large = frame_bytes > MAX_SMALL_FRAME_BYTES;
        if is_large && is_from_coordinator {
            self.counters.add("coordinator: large frame", 1);
        }
        transmissions.retain(|(.., end_time)| *end_time > *busy_until);
        let start_time = (transmissions.iter())
            .filter(|(other, is_other_large, _)| *other == socket && *is_other_large <= is_large)
            .fold(*busy_until, |time, (.., end_time)| time.max(*end_time));
        transmissions
            .retain(|(other, is_other_large, _)| (*other, *is_other_large) != (socket, is_large));
        let rate = (sender.bytes_per_second / (transmissions.len() + 1) as f64)
            .min(receiver.bytes_per_second);
        let end_time = start_time + Duration::from_secs_f64(frame_bytes as f64 / rate);
        transmissions.push((socket, is_large, end_time));
        end_time - self.now
            + if is_distant {
                DISTANT_DELAY
            } else {
                LOCAL_DELAY
            }
    }
}
