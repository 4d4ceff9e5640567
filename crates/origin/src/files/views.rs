//! Which description each of a process's mappings came from.
//!
//! A thread tells of a change after it has made it, so another may have mapped the same addresses
//! again by then. Each file's views are therefore in order, and an unmapping takes the oldest.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tessellate_linux::calls::NewMapping;
use tessellate_types::{FileId, Span, Tid};

use super::Description;

#[derive(Clone, Default)]
pub struct Views {
    all: BTreeMap<FileId, Vec<(Span, Weak<Description>)>>,
    /// What each thread is mapping.
    coming: BTreeMap<Tid, Weak<Description>>,
}

impl Views {
    pub fn forked(&self) -> Views {
        Views { all: self.all.clone(), ..Views::default() }
    }

    pub fn will_map(&mut self, thread: Tid, source: &Arc<Description>) {
        self.coming.insert(thread, Arc::downgrade(source));
    }

    pub fn add(&mut self, file: FileId, span: Span, source: Weak<Description>) {
        self.all.entry(file).or_default().push((span, source));
    }

    pub fn follow(&mut self, thread: Tid, made: Option<NewMapping>, gone: &[(FileId, Span)]) {
        let coming = self.coming.remove(&thread);
        if let Some(NewMapping { file, span, moved_from }) = made {
            let mut views = self.all.get(&file).into_iter().flatten();
            let old = moved_from.and_then(|from| views.find(|it| it.0.contains(from)));
            let source = if moved_from.is_some() { old.map(|it| it.1.clone()) } else { coming };
            self.add(file, span, source.unwrap_or_default());
        }
        gone.iter().for_each(|&(file, span)| self.remove(file, span));
    }

    fn remove(&mut self, file: FileId, span: Span) {
        let Some(views) = self.all.get_mut(&file) else { return };
        let mut gone = vec![span];
        while let Some(span) = gone.pop() {
            let is_hit = |it: &(Span, _)| !span.is_empty() && it.0.overlaps(span);
            let Some(at) = views.iter().position(is_hit) else { continue };
            let (view, source) = views[at].clone();
            views.splice(at..=at, without(view, span).map(|it| (it, source.clone())));
            gone.extend(without(span, view));
        }
        if views.is_empty() {
            self.all.remove(&file);
        }
    }

    pub fn include(&self, source: &Arc<Description>) -> bool {
        let sources = self.all.values().flatten().map(|it| &it.1);
        sources.chain(self.coming.values()).any(|it| it.as_ptr() == Arc::as_ptr(source))
    }

    /// Those whose descriptions are still open.
    pub fn live(&self) -> impl Iterator<Item = (FileId, Span, Arc<Description>)> {
        self.all.iter().flat_map(|(&file, views)| {
            views.iter().filter_map(move |(span, source)| Some((file, *span, source.upgrade()?)))
        })
    }
}

/// What is left on either side of a hole that overlaps it.
fn without(span: Span, hole: Span) -> impl Iterator<Item = Span> {
    let sides = [Span { end: hole.start, ..span }, Span { start: hole.end, ..span }];
    sides.into_iter().filter(|it| it.start < it.end)
}
