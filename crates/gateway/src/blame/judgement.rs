//! Applies B1 to the envelopes of one round, away from the leader's task.

use std::{io, sync::Arc};

use frostproof_evidence::{PackageJudge, ProvenInvalid, Verdict, verify_header};
use frostproof_protocol::{Group, Manifest, PayloadLimit, PublicKey, RoundId, Transcript};
use frostproof_store::{CaseKey, StoreReader};

use super::transcripts::PendingAcknowledgement;

pub(crate) struct Judgement {
    pub(super) manifest: Arc<Manifest>,
    pub(super) reader: StoreReader,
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
    /// Nothing was judged, for a cause that may pass: an unreadable store.
    pub(super) is_deferred: bool,
    pub(super) is_header_valid: bool,
    /// One for each envelope up to the first that is not proven invalid. Going on would let one
    /// charged failure take n judgements from the real cases.
    pub(super) convictions: Vec<ProvenInvalid>,
    pub(super) judged_count: u32,
}

#[derive(PartialEq)]
enum Admission {
    Admitted,
    Deferred,
    Rejected,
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
        let admission = self.check_admission().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the store to judge a share");
            Admission::Deferred
        });
        if is_header_valid
            && admission == Admission::Admitted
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
            is_deferred: admission == Admission::Deferred,
            is_header_valid,
            convictions,
            judged_count,
        }
    }

    fn check_admission(&self) -> io::Result<Admission> {
        if matches!(self.source, Source::StoredCase(_))
            || self.transcript.package.round_id.counter <= RoundId::MAX_COUNTER
                && self.is_receivable()?
        {
            Ok(Admission::Admitted)
        } else {
            Ok(Admission::Rejected)
        }
    }

    /// Members that cannot receive a bundle would sign nothing after their next start. They support the
    /// default limit, the group's limit, and the limit under which the round's request was accepted.
    fn is_receivable(&self) -> io::Result<bool> {
        let package = &self.transcript.package;
        let is_within = |limit: PayloadLimit| package.message.len() <= limit.get_message_bytes();
        if is_within(self.group.max_payload_bytes.max(PayloadLimit::default())) {
            return Ok(true);
        }
        let statement_bytes = match self.reader.get_request_summary(&package.request_id)? {
            Some(request) if request.group == *self.group.get_id() => {
                self.reader.get_statement_bytes(request.sequence)?
            }
            _ => None,
        };
        Ok(statement_bytes.is_some_and(|size_bytes| is_within(PayloadLimit(size_bytes))))
    }
}
