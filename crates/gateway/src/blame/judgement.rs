//! Applies B1 to the envelopes of one round, away from the leader's task.

use std::sync::Arc;

use frostproof_evidence::{PackageJudge, ProvenInvalid, Verdict, verify_header};
use frostproof_protocol::{Group, Manifest, PayloadLimit, PublicKey, Transcript};
use frostproof_store::CaseKey;

use super::transcripts::PendingAcknowledgement;

pub(crate) struct Judgement {
    pub(super) manifest: Arc<Manifest>,
    pub(super) group: Arc<Group>,
    /// Holds only the envelopes to judge.
    pub(super) transcript: Transcript,
    pub(super) source: Source,
}

pub(super) enum Source {
    Submission {
        sender: PublicKey,
        acknowledgement: PendingAcknowledgement,
    },
    /// An earlier leader opened it.
    StoredCase(CaseKey),
}

pub(crate) struct JudgementVerdict {
    pub(super) judgement: Judgement,
    pub(super) is_header_valid: bool,
    /// One for each envelope up to the first that is not proven invalid. Going on would let one
    /// charged failure take n judgements from the real cases.
    pub(super) convictions: Vec<ProvenInvalid>,
    pub(super) judged_count: u32,
}

impl Judgement {
    pub(crate) fn run(self) -> JudgementVerdict {
        let Transcript {
            header,
            package,
            envelopes,
        } = &self.transcript;
        let is_header_valid = verify_header(&self.manifest, header, package).is_ok();
        let (mut convictions, mut judged_count) = (Vec::new(), 0);
        // Members that cannot receive a bundle would sign nothing after their next start. Every
        // release supports the default limit.
        let max_bytes = self
            .group
            .max_payload_bytes
            .max(PayloadLimit::default())
            .get_frame_bytes();
        if is_header_valid
            && package.message.len() <= max_bytes
            && let Ok(judge) = PackageJudge::new(&self.group, package)
        {
            for envelope in envelopes {
                judged_count += 1;
                let Verdict::Invalid(conviction) = judge.judge(envelope) else {
                    break;
                };
                convictions.push(conviction);
            }
        }
        JudgementVerdict {
            judgement: self,
            is_header_valid,
            convictions,
            judged_count,
        }
    }
}
