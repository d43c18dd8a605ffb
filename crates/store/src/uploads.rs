//! What signers' operators upload: public shares for the registry, and enrollments.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use foldhash::HashSet;
use frostproof_protocol::{Enrollment, PublicKey, Signed};

use crate::{Response, StoreReader, apply::Applier, keys::Table};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublicSharesRecord {
    pub operator_key: PublicKey,
    /// One more than that of the record which this one extends, so of two concurrent uploads the
    /// second conflicts. Release 0.2.0 wrote the Unix time in milliseconds.
    pub revision: u64,
    /// In the format of `public-shares.json`.
    pub json: Bytes,
}

impl Applier<'_> {
    pub(crate) fn save_public_shares(
        &mut self,
        record: &PublicSharesRecord,
    ) -> io::Result<Response> {
        let key = Table::PublicShares.build_key(&record.operator_key);
        Ok(match self.transaction.read::<PublicSharesRecord>(&key)? {
            Some(stored) if stored == *record => Response::Unchanged,
            Some(stored) if stored.revision >= record.revision => Response::Conflict,
            _ => {
                self.transaction.put(key, record);
                Response::Applied
            }
        })
    }

    pub(crate) fn save_enrollment(
        &mut self,
        enrollment: &Signed<Enrollment>,
    ) -> io::Result<Response> {
        let key = Table::Enrollment.build_key(&enrollment.body.operator_key);
        let hashes: HashSet<_> = enrollment.body.descriptor_hashes.iter().collect();
        if let Some(stored) = self.transaction.read::<Signed<Enrollment>>(&key)? {
            let stored_hashes: HashSet<_> = stored.body.descriptor_hashes.iter().collect();
            if hashes.is_subset(&stored_hashes) {
                return Ok(Response::Unchanged);
            }
            if !hashes.is_superset(&stored_hashes) {
                return Ok(Response::Conflict);
            }
        }
        self.transaction.put(key, enrollment);
        Ok(Response::Applied)
    }
}

impl StoreReader {
    pub fn get_public_shares(
        &self,
        operator_key: &PublicKey,
    ) -> io::Result<Option<PublicSharesRecord>> {
        self.backend
            .read(&Table::PublicShares.build_key(operator_key))
    }

    pub fn get_uploaded_enrollment(
        &self,
        operator_key: &PublicKey,
    ) -> io::Result<Option<Signed<Enrollment>>> {
        self.backend
            .read(&Table::Enrollment.build_key(operator_key))
    }
}
