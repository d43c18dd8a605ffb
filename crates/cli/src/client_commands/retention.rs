//! `frostproof retention`.

use anyhow::Result;
use frostproof_client::Retention;

use super::{connection::Connection, output::*};

const DAY_SECONDS: u64 = 86_400;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    period: PeriodArguments,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
#[group(multiple = false)]
struct PeriodArguments {
    /// Delete each request this many days after it has finished
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=u64::from(u32::MAX) / DAY_SECONDS))]
    days: Option<u64>,
    /// As --days, for test clusters
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=u64::from(u32::MAX)))]
    seconds: Option<u64>,
    /// Delete no requests
    #[arg(long)]
    forever: bool,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let (client, period) = (self.connection.create_client()?, self.period);
        let period_seconds = (period.days.map(|days| days * DAY_SECONDS)).or(period.seconds);
        let retention = match period_seconds.is_some() || period.forever {
            true => client.set_retention(period_seconds).await?,
            false => client.get_retention().await?,
        };
        (self.output).print_result(&retention, || format_retention(&retention))
    }
}

fn format_retention(retention: &Retention) -> String {
    let period = format_period(retention.period_seconds);
    if retention.set_by_admin {
        return format!("Finished requests are kept {period}, as an admin has set.\n");
    }
    let rows = (retention.configured_seconds.iter())
        .map(|(name, seconds)| [name.clone(), format_period(*seconds)]);
    format!(
        "Finished requests are kept {period}, the longest of the gateways' retention_days.\n{}",
        format_table(["GATEWAY", "SETTING"], rows)
    )
}

fn format_period(period_seconds: Option<u64>) -> String {
    match period_seconds {
        None => "forever".to_owned(),
        Some(DAY_SECONDS) => "for 1 day".to_owned(),
        Some(seconds) if seconds % DAY_SECONDS == 0 => {
            format!("for {} days", seconds / DAY_SECONDS)
        }
        Some(seconds) => format!("for {seconds} s"),
    }
}
