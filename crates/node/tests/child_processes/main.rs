//! Tests that spawn this program. A child holds the locks of other tests until it executes, so they are apart.

mod blocked_log;
mod restart;
