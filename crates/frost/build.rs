//! Sets `cfg(host_has_ifma)` and `cfg(host_has_avx2)`, without which the tests of a vector backend
//! are reported as ignored. The library does not read them: it selects its backend at run time.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(host_has_ifma)");
    println!("cargo::rustc-check-cfg=cfg(host_has_avx2)");
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
        println!("cargo::rustc-cfg=host_has_avx2");
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512ifma") {
        println!("cargo::rustc-cfg=host_has_ifma");
    }
}
