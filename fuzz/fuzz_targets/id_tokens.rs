#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    frostproof_fuzzing::id_tokens::check_input(input);
});
