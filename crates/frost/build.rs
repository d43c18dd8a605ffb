//! Sets `cfg(host_has_ifma)`, without which the tests of the IFMA backend are reported as ignored.
//! The library does not read it: it selects its backend at run time.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(host_has_ifma)");
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512ifma") {
        println!("cargo::rustc-cfg=host_has_ifma");
    }
}
