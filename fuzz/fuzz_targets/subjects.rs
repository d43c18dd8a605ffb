#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    frostproof_fuzzing::subjects::check_input(input);
});
