#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| tessellate_worker::fuzz::decoder(input));
