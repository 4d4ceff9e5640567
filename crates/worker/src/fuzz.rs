//! Whatever bytes arrive, decoding them gives a message or an error: no panic, no hang, and no
//! allocation of a size that the bytes merely claim.
//!
//! `scripts/campaign-fuzz` searches by coverage. The tests here are a short, seeded search.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_net::{decode, encoded_size};
use tessellate_wire::{ToLauncher, ToWorker};

use crate::messages::Peer;

pub fn decoder(bytes: &[u8]) {
    decode_as::<Peer>(bytes);
    decode_as::<ToWorker>(bytes);
    decode_as::<ToLauncher>(bytes);
}

fn decode_as<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let Ok(message) = decode::<T>(bytes) {
        assert!(encoded_size(&message) <= bytes.len(), "more was decoded than was sent");
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The largest length that the encoding can claim, and one that an allocator might try to serve.
    const HUGE: [&[u8]; 2] =
        [b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01", b"\x80\x80\x80\x80\x80\x80\x01"];
    const LONGEST_INPUT: usize = 200;

    /// Mutates the inputs that have decoded so far, and so works its way into every kind of message.
    fn fuzz<T: DeserializeOwned>() {
        let rounds = std::env::var("FUZZ_ROUNDS").map_or(20_000, |text| text.parse().unwrap());
        let mut rng = StdRng::seed_from_u64(rounds);
        let mut corpus = vec![Vec::new()];
        for _ in 0..rounds {
            let mut input = corpus[rng.random_range(0..corpus.len())].clone();
            mutate(&mut input, &mut rng);
            // Zeroes complete most messages; every shorter length is a truncated one.
            input.resize(LONGEST_INPUT, 0);
            if let Some(end) = (0..LONGEST_INPUT).find(|&end| decode::<T>(&input[..end]).is_ok()) {
                decoder(&input[..end]);
                corpus.push(input[..end].to_vec());
            }
        }
        assert!(corpus.len() as u64 > rounds / 10, "only {} inputs decoded", corpus.len());
    }

    fn mutate(input: &mut Vec<u8>, rng: &mut StdRng) {
        let at = rng.random_range(0..=input.len());
        let new = match rng.random_range(0..4) {
            0 => HUGE[rng.random_range(0..HUGE.len())].to_vec(),
            1 => vec![rng.random()],
            // The size of most tags and lengths.
            _ => vec![rng.random_range(0..48)],
        };
        let end = if rng.random() { input.len() } else { input.len().min(at + 1) };
        input.splice(at..end, new);
    }

    /// If a file call could hold another, repeating its first bytes would overflow the stack.
    #[test]
    fn calls_cannot_nest_without_limit() {
        const FILE_CALL: &[u8] = &[3, 0, 0, 0, 0];
        for (tag, zeroes) in (0..128).flat_map(|tag| (0..8).map(move |zeroes| (tag, zeroes))) {
            let nested = [vec![tag], vec![0; zeroes]].concat().repeat(100_000);
            assert!(decode::<ToLauncher>(&[FILE_CALL, &nested].concat()).is_err());
        }
        assert!(matches!(decode(&[FILE_CALL, &[1, 0]].concat()), Ok(ToLauncher::Call(..))));
    }

    #[test]
    fn messages_between_workers() {
        fuzz::<Peer>();
    }

    #[test]
    fn messages_to_a_worker() {
        fuzz::<ToWorker>();
    }

    #[test]
    fn messages_to_the_launcher() {
        fuzz::<ToLauncher>();
    }
}
