//! Divides 10,000 share verifications in any second among the roles, for every group size and number
//! of coordinators. Each part is a token bucket, and so may spend its rate and its burst in one second.

#[derive(Clone, Copy)]
pub struct VerificationBudget {
    pub count_per_second: f64,
    pub burst_count: f64,
}

/// For all members together. A case costs one verification for each member of its group.
pub const MEMBER_VERIFICATIONS: VerificationBudget = VerificationBudget {
    count_per_second: 3750.0,
    burst_count: 960.0,
};
/// For all coordinators together.
pub const COORDINATOR_VERIFICATIONS: VerificationBudget = VerificationBudget {
    count_per_second: 2400.0,
    burst_count: 1200.0,
};
pub const LEADER_VERIFICATIONS: VerificationBudget = VerificationBudget {
    count_per_second: 1000.0,
    burst_count: 128.0,
};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_stay_under_10_000_in_any_second() {
        let budgets = [
            MEMBER_VERIFICATIONS,
            COORDINATOR_VERIFICATIONS,
            LEADER_VERIFICATIONS,
        ];
        let counts = budgets.map(|budget| budget.count_per_second + budget.burst_count);
        assert!(counts.iter().sum::<f64>() < 10_000.0);
    }
}
