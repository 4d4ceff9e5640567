#![no_main]

#[path = "../../crates/linux/tests/loader/trial.rs"]
mod trial;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    trial::try_to_load(input);
});
