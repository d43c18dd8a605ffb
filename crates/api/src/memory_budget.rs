//! Memory for bodies, shared among tokens.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use frostproof_flow::subtract_reserve;
use frostproof_protocol::Hash;

/// Longer than the intervals at which stalled responses are checked, so that none misses a refusal.
const REFUSAL_PRESSURE_DURATION: Duration = Duration::from_secs(30);

pub(crate) struct MemoryBudget {
    capacity_bytes: usize,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    /// By token hash. No value is zero.
    token_bytes: HashMap<Hash, usize>,
    last_refusal_at: Option<Instant>,
}

/// Returns its bytes to the budget when dropped.
pub(crate) struct MemoryPermit {
    budget: Arc<MemoryBudget>,
    token_hash: Hash,
    size_bytes: usize,
}

impl MemoryBudget {
    pub fn new(capacity_bytes: u32) -> Arc<Self> {
        Arc::new(Self {
            capacity_bytes: capacity_bytes as usize,
            usage: Mutex::default(),
        })
    }

    /// Returns a permit for no bytes.
    pub fn create_permit(self: &Arc<Self>, token_hash: Hash) -> MemoryPermit {
        MemoryPermit {
            budget: self.clone(),
            token_hash,
            size_bytes: 0,
        }
    }

    /// Returns the most that a token may hold while the others hold `other_bytes`.
    pub fn compute_token_limit(&self, other_bytes: usize) -> usize {
        subtract_reserve(self.capacity_bytes.saturating_sub(other_bytes))
    }

    /// Returns whether half of the budget is in use, or it has recently refused a permit.
    pub fn is_under_pressure(&self) -> bool {
        let usage = self.lock_usage();
        usage.total_bytes >= self.capacity_bytes / 2
            || (usage.last_refusal_at).is_some_and(|at| at.elapsed() < REFUSAL_PRESSURE_DURATION)
    }

    fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("memory budget lock is poisoned")
    }
}

impl MemoryPermit {
    /// Returns whether the permit now covers `size_bytes`.
    pub fn try_grow(&mut self, size_bytes: usize) -> bool {
        self.grow(size_bytes, false)
    }

    /// With `may_exceed`, it succeeds even beyond the token's limit, and later permits are refused.
    pub fn grow(&mut self, size_bytes: usize, may_exceed: bool) -> bool {
        let added_bytes = size_bytes.saturating_sub(self.size_bytes);
        if added_bytes == 0 {
            return true;
        }
        let mut usage = self.budget.lock_usage();
        let own_bytes = usage
            .token_bytes
            .get(&self.token_hash)
            .copied()
            .unwrap_or(0);
        if !may_exceed
            && own_bytes + added_bytes
                > self
                    .budget
                    .compute_token_limit(usage.total_bytes - own_bytes)
        {
            usage.last_refusal_at = Some(Instant::now());
            return false;
        }
        usage.total_bytes += added_bytes;
        usage
            .token_bytes
            .insert(self.token_hash, own_bytes + added_bytes);
        self.size_bytes = size_bytes;
        true
    }
}

impl Drop for MemoryPermit {
    fn drop(&mut self) {
        if self.size_bytes == 0 {
            return;
        }
        let mut usage = self.budget.lock_usage();
        usage.total_bytes -= self.size_bytes;
        match usage.token_bytes[&self.token_hash] - self.size_bytes {
            0 => usage.token_bytes.remove(&self.token_hash),
            own_bytes => usage.token_bytes.insert(self.token_hash, own_bytes),
        };
        assert_eq!(
            usage.total_bytes == 0,
            usage.token_bytes.is_empty(),
            "total_bytes is not the sum of token_bytes"
        );
    }
}
