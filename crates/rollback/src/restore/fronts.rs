//! Tells by its bytes whether others have written over a file that the job has too. See [`Front`].

use anyhow::Result;

use super::Plan;
use super::wanted::Writer;
use crate::blocks::{BLOCK, block_len};
use crate::bulk::Source;
use crate::log::front::Front;
use crate::log::imprint::{sum, sum_of};
use crate::log::notes::Note;
use crate::saved::Key;

impl Plan<'_> {
    pub(super) fn weigh_fronts(
        &mut self,
        mut source: Option<&mut (dyn Source + '_)>,
    ) -> Result<()> {
        let mark = self.mark();
        for (key, front) in Front::read(self.fence)? {
            let Some((wanted, change)) = self.files.get(&key).zip(front.change) else { continue };
            // An epoch begins with its files as they were at the cut.
            let is_since_cut =
                front.generation == mark || front.generation.cut == 0 && front.generation > mark;
            if is_since_cut
                && front.len == wanted.saved.len
                && wanted.last_writer == Some(Writer::Job)
                && (wanted.saved.content.is_some() || wanted.has_copy())
                && self.knows_every_write(wanted)
                // What cannot be read is dealt with when it goes back.
                && let Ok(Some(found)) = self.change_of_front(key, source.as_deref_mut())
                // An earlier launcher that is alive may have written meanwhile.
                && (self.is_alone || Front::read(self.fence)?.get(&key) == Some(&front))
            {
                self.files.entry(key).and_modify(|it| it.has_own_front = Some(found == change));
            }
        }
        Ok(())
    }

    fn change_of_front(
        &self,
        key: Key,
        source: Option<&mut (dyn Source + '_)>,
    ) -> Result<Option<u64>> {
        let Some(name) = self.survivors.get(&key).and_then(|it| it.name.as_ref()) else {
            return Ok(None);
        };
        let (wanted, file) = (&self.files[&key], self.open_named(name)?);
        let (patch, mut change) = (self.compare(&file, key, wanted)?, 0_u64);
        for index in patch.blocks() {
            let part = index * BLOCK..index * BLOCK + block_len(index, wanted.saved.len) as u64;
            change = change.wrapping_add(sum(&file, part)?);
        }
        self.fetch(&patch, (key, wanted), source, |index, bytes| {
            change = change.wrapping_sub(sum_of(bytes, index * BLOCK));
            Ok(())
        })?;
        Ok(Some(change))
    }
}
