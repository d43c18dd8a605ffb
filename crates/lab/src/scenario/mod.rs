//! Whole benchmark runs, declared in TOML. The named ones are the files in `scenarios/`.

mod blame_delays;
mod bursts;
mod capacity;
mod conduct;
mod definition;
mod figures;
mod floor;
mod peers;
mod prefill;
mod report;
mod runner;

use std::path::Path;

use anyhow::{Context, Result};

pub use definition::Scenario;
pub use figures::Figures;
pub use report::{REPORT_VERSION, Report};
pub use runner::{FAULTS_FILE_NAME, Plan};

macro_rules! include_scenarios {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../../scenarios/", $name, ".toml")))),*]
    };
}

/// The name and the text of each built-in scenario.
pub const NAMED_SCENARIOS: &[(&str, &str)] = include_scenarios![
    "wave",
    "steady",
    "steady-local",
    "capacity",
    "single-group",
    "zone-loss-wave",
    "region-wave",
    "bulk",
    "bulk-wave",
    "failover",
    "zone-failover",
    "slow-machine",
    "rolling-restart",
    "mass-restart",
    "intermittent-members",
    "hub-cheater",
    "hub-forger",
    "many-cheaters",
    "cheaters-in-failover",
    "mixed-cheaters",
    "false-accusers",
    "equivocation-flood",
    "paused-members",
    "large-release",
    "overload",
    "isolation",
    "large-payload-outage",
    "long-history",
    "footprint",
    "many-groups",
    "soak",
];

/// `source` is the name of a built-in scenario or the path of a file.
pub fn load_scenario(source: &str, overrides: &[toml::Table]) -> Result<Scenario> {
    let text = match NAMED_SCENARIOS.iter().find(|(name, _)| *name == source) {
        Some((_, text)) => (*text).to_owned(),
        None => std::fs::read_to_string(Path::new(source)).with_context(|| {
            format!("{source:?} is not a scenario that `run` lists, and not a readable file")
        })?,
    };
    Scenario::parse(&text, overrides).with_context(|| format!("scenario {source}"))
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn named_scenarios_cover_every_target() {
        let mut target_ids = Vec::new();
        let groups = Vec::from_iter((0..200).map(|index| frostproof::cluster::GroupInfo {
            id: format!("group-{index}"),
            public_key: frostproof_protocol::PublicKey([0; 32]),
            members: vec!["signer-0".to_owned()],
        }));
        for (name, _) in NAMED_SCENARIOS {
            let scenario = load_scenario(name, &[]).unwrap();
            scenario
                .draw_behaviors(&groups, &mut StdRng::seed_from_u64(1))
                .unwrap();
            target_ids.extend(scenario.targets.into_iter().map(|target| target.id));
        }
        for number in 1..=21 {
            assert!(target_ids.contains(&format!("T{number}")), "T{number}");
        }
    }

    #[test]
    fn misspelled_override_is_named() {
        let error = load_scenario("wave", &["load.rat = 5".parse().unwrap()]).unwrap_err();
        assert!(
            format!("{error:#}").contains("unknown field `rat`"),
            "{error:#}"
        );
    }
}
