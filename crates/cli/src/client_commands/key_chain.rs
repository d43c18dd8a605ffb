//! The idempotency keys of `frostproof sign`. They depend on neither the machine nor the directory,
//! so that a rerun anywhere reattaches. A change makes reruns miss the requests of earlier releases.

use frostproof_protocol::{Canonical, Hash, MinisignStatement, OpenpgpStatement, Statement};

/// The key of a statement's first request, and one key for each replacement.
pub struct KeyChain {
    prefix: String,
    /// Whether a signed request can have a replacement, for a creation time in the future.
    pub is_dated: bool,
}

impl KeyChain {
    /// Covers all of `statement`.
    pub fn derive_exact(statement: &Statement, release: &str, generation: u32) -> Self {
        Self {
            prefix: format_prefix("sign", statement, release, generation),
            is_dated: false,
        }
    }

    /// For the formats whose last statement differs between runs: by the creation time of `openpgp`,
    /// or by the file signature in minisign's comment. Covers only `file_statement` without a time.
    pub fn derive_stable(
        file_statement: &Statement,
        file_name: &str,
        release: &str,
        generation: u32,
    ) -> Option<Self> {
        let mut statement = file_statement.clone();
        let (kind, is_dated) = match &mut statement {
            Statement::Openpgp(
                OpenpgpStatement::Detached(document) | OpenpgpStatement::Cleartext(document),
            ) => {
                document.created_unix_seconds = 0;
                ("sign", true)
            }
            Statement::Minisign(MinisignStatement::File { .. }) => ("comment", false),
            _ => return None,
        };
        let label = format!("{file_name}/{release}");
        Some(Self {
            prefix: format_prefix(kind, &statement, &label, generation),
            is_dated,
        })
    }

    pub fn format_key(&self, retry_count: u32) -> String {
        format!("{}-{retry_count}", self.prefix)
    }
}

fn format_prefix(kind: &str, statement: &Statement, label: &str, generation: u32) -> String {
    let hash = Hash::digest(&[&statement.compute_hash().0, label.as_bytes()].concat());
    match generation {
        0 => format!("{kind}-{hash}"),
        _ => format!("{kind}-{hash}-g{generation}"),
    }
}
