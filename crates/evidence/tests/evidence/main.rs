//! The judge and the bundles.

mod bundles;
mod judge;
