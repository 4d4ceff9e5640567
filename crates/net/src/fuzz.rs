//! What `scripts/campaign-fuzz` runs against this crate. Each input damages a real exchange, since
//! random bytes would never get past the first check of a tag.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use crate::mesh::header::{Header, Kind, Preamble};
use crate::mesh::inbox::{Feed, Inbox, Tally};
use crate::secure::frame::{self, Cipher};
use crate::secure::handshake::{GREETING_BYTES, Greeting, LENGTH_AT, Offer};
use crate::{Credentials, Key, Purpose, decode};

const KEY: [u8; 32] = [7; 32];

/// A greeting is accepted if and only if nothing but its padding was changed.
pub fn handshake(input: &[u8]) {
    // What someone who has the key can put inside a greeting.
    let _ = decode::<Purpose>(input);

    let credentials = Credentials { key: Key::from_secret(&KEY), version: "1.0".into() };
    let (to_offer, to_answer) = input.split_at(input.len().min(GREETING_BYTES));

    let (dialer, mut offer) = Offer::new(&credentials, Purpose::Control);
    let intact = damage(&mut offer, to_offer);
    let answered = credentials.answer(&offer);
    assert_eq!(answered.is_ok(), intact);
    let Ok((mut answer, purpose, _)) = answered else { return };
    assert_eq!(purpose, Purpose::Control);

    let intact = damage(&mut answer, to_answer);
    assert_eq!(dialer.conclude(&answer).is_ok(), intact);
}

/// Flips the bits of `mask`, and says whether all that has a meaning is as it was.
fn damage(greeting: &mut Greeting, mask: &[u8]) -> bool {
    let meaningful = LENGTH_AT + 1 + usize::from(greeting[LENGTH_AT]);
    greeting.iter_mut().zip(mask).for_each(|(byte, flips)| *byte ^= flips);
    mask.iter().take(meaningful).all(|flips| *flips == 0)
}

/// However a stream is cut into reads, exactly the frames before its first wrong byte arrive.
/// A second connection that starts from the beginning brings exactly the rest.
pub fn frames(input: &[u8]) {
    let Some((&read_size, script)) = input.split_first() else { return };
    let (mut sealer, mut honest, mut sent) = (Cipher::new(KEY), Vec::new(), Vec::new());
    let mut stream = Vec::new();
    for &[action, a, b] in script.as_chunks().0.iter().take(32) {
        let at = usize::from(u16::from_le_bytes([a, b])) % (stream.len() + 1);
        match action % 8 {
            0 => stream.truncate(at),
            1 => stream.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << (action >> 5)),
            2 => stream.extend([a, b, action, action >> 7]),
            3 => stream.extend_from_within(at..stream.len().min(at + 512)),
            _ => {
                let message = vec![b; a.into()];
                let header =
                    Header { received: 0, high_water: 0, is_deaf: false, kind: Kind::Message };
                let frame = frame::append(&mut honest, &(header, &message));
                sealer.seal(frame);
                stream.extend_from_slice(frame);
                sent.push((honest.len(), message));
            }
        }
    }

    let intact = honest.iter().zip(&stream).take_while(|(a, b)| a == b).count();
    let (due, rest) = sent.split_at(sent.partition_point(|(end, _)| *end <= intact));
    let (mut inbox, tally) = (Inbox::default(), Tally::default());
    for (bytes, expected) in [(stream, due), (honest, rest)] {
        let received = receive(&mut inbox, &tally, &bytes, usize::from(read_size) + 1);
        assert!(received.iter().eq(expected.iter().map(|(_, message)| message)));
    }
}

/// The messages that an inbox delivers from a new connection, before its first error.
fn receive(inbox: &mut Inbox, tally: &Tally, stream: &[u8], read_size: usize) -> Vec<Vec<u8>> {
    // One connection for all inputs, or a campaign would run out of ports.
    thread_local!(static WIRE: (TcpStream, Arc<TcpStream>) = connection());
    WIRE.with(|(near, far)| {
        inbox.feed = Some(Feed::new(0, far.clone(), Cipher::new(KEY)));
        let (mut bytes, mut spare, mut messages) = (Vec::new(), Vec::new(), Vec::new());
        Cipher::new(KEY).seal(frame::append(&mut bytes, &Preamble { key: KEY, position: 0 }));
        bytes.extend_from_slice(stream);
        let _ = bytes.chunks(read_size).try_for_each(|piece| {
            (&*near).write_all(piece).unwrap();
            while far.peek(&mut [0; 256]).unwrap() < piece.len() {}
            inbox
                .read(tally, &mut spare, |_, _, bytes| messages.push(decode(bytes).unwrap()))
                .map(drop)
        });
        messages
    })
}

fn connection() -> (TcpStream, Arc<TcpStream>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    near.set_nodelay(true).unwrap();
    (near, listener.accept().unwrap().0.into())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_byte_of_a_greeting_counts() {
        for at in 0..2 * GREETING_BYTES {
            handshake(&[vec![0; at], vec![1 << (at % 8)]].concat());
        }
    }

    #[test]
    fn a_damaged_stream_gives_what_came_before_the_damage() {
        for seed in 0..500 {
            frames(&StdRng::seed_from_u64(seed).random::<[u8; 32]>());
        }
    }
}
