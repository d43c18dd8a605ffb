//! The signing path against published vectors and other libraries.

mod batches;
mod common;
mod differential;
mod rejections;
mod signatures;
mod vectors;

const EXPECTED_BACKEND_VARIABLE: &str = "FROSTPROOF_TEST_EXPECTED_BACKEND";

/// Runs the other tests of the current executable in a process that has the variable set to 1.
fn run_tests_with_switch(variable_name: &str, expected_backend_name: &str) {
    if let Ok(name) = std::env::var(EXPECTED_BACKEND_VARIABLE) {
        assert_eq!(frostproof_frost::get_backend_name(), name);
        return;
    }
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .env_remove("FROSTPROOF_PORTABLE_ARITHMETIC")
        .env(variable_name, "1")
        .env(EXPECTED_BACKEND_VARIABLE, expected_backend_name)
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stdout)
    );
}

#[test]
fn portable_backend_passes() {
    run_tests_with_switch("FROSTPROOF_PORTABLE_ARITHMETIC", "portable");
}

#[test]
#[cfg_attr(not(host_has_avx2), ignore = "needs AVX2 and FMA")]
fn avx2_backend_passes() {
    run_tests_with_switch("FROSTPROOF_DISABLE_AVX512", "avx2-fma");
}
