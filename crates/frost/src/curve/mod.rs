//! Variable-time curve arithmetic on public data, with a backend that is selected at run time.

#[cfg(target_arch = "x86_64")]
mod ifma;
mod portable;
#[cfg(target_arch = "x86_64")]
mod selection;
#[cfg(all(test, target_arch = "x86_64"))]
mod tests;

use curve25519_dalek::Scalar;

#[cfg(not(target_arch = "x86_64"))]
pub use self::portable::Portable as Backend;
#[cfg(target_arch = "x86_64")]
pub use self::selection::{Backend, get_backend, is_portable_forced};

#[cfg(not(target_arch = "x86_64"))]
pub fn get_backend() -> Backend {
    Backend
}

/// A point in the representation of the selected backend.
pub type Point = <Backend as Arithmetic>::Point;

/// A public key in the representation of the selected backend.
pub type Key = <Backend as Arithmetic>::Key;

/// Why a wire point was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PointError {
    InvalidEncoding,
    SmallOrder,
}

/// The result of `compute_group_commitment`, RFC 9591, section 4.5.
pub struct GroupCommitment<P> {
    pub point: P,
    /// The binding factor times the binding commitment at `own_index`, if it was a by-product.
    pub own_binding_term: Option<P>,
}

/// The operands of `share * B = hiding + binding_factor * binding + weighted_challenge * key`.
pub struct ShareEquation<'a, A: Arithmetic> {
    pub share: &'a Scalar,
    pub commitment: &'a [A::Point; 2],
    pub binding_factor: &'a Scalar,
    /// `GroupCommitment::own_binding_term`, if it belongs to this participant.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    pub binding_term: Option<&'a A::Point>,
    /// The challenge times the Lagrange coefficient.
    pub weighted_challenge: &'a Scalar,
    pub verifying_share: &'a A::Key,
}

/// The operations that a backend provides. All backends return the same results for all inputs.
pub trait Arithmetic: Copy {
    type Point;
    /// A point that is multiplied many times.
    type Key;

    fn get_name(self) -> &'static str;

    /// Decodes canonical encodings and multiplies each point by the cofactor.
    fn decode_wire_points(self, encodings: &[[u8; 32]]) -> Vec<Result<Self::Point, PointError>>;

    /// Decodes any curve point, and accepts non-canonical encodings as ed25519-dalek does.
    fn decode_key(self, encoding: &[u8; 32]) -> Option<Self::Key>;

    fn is_small_order_key(self, key: &Self::Key) -> bool;

    fn encode_point(self, point: &Self::Point) -> [u8; 32];

    fn encode_points(self, points: &[Self::Point]) -> Vec<[u8; 32]>;

    fn is_small_order(self, point: &Self::Point) -> bool;

    /// `commitments` holds one (hiding, binding) pair per binding factor.
    fn compute_group_commitment(
        self,
        commitments: &[[Self::Point; 2]],
        binding_factors: &[Scalar],
        own_index: usize,
    ) -> GroupCommitment<Self::Point>;

    /// Returns `response` * B - `challenge` * `key`.
    fn recover_commitment(
        self,
        key: &Self::Key,
        response: &Scalar,
        challenge: &Scalar,
    ) -> Self::Point;

    fn verify_share(self, equation: &ShareEquation<Self>) -> bool;
}
