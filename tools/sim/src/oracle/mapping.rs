//! A right may be used from when its authority grants it, until the change that ends it returns.

use tessellate_protocol::mapping::{Reply, Request, authorities};
use tessellate_types::{Mapping, NodeId, Page, Prot, Region, Span};

use super::{Oracle, require};

/// An authority, and how many nodes there are.
type Scope = (NodeId, u16);

fn mapping_at(page: Page, region: Region) -> Mapping {
    region.clip(page.span()).mapping
}

impl Oracle {
    /// An authority is sending this reply.
    pub fn on_reply(&mut self, scope: Scope, request: Request, reply: &Reply) {
        match (request, reply) {
            (Request::Rights(word), Reply::Rights(region)) => {
                let told = region.map(|region| mapping_at(word.page(), region));
                let truth = self.truth(word.page()).mapping;
                require!(self, told == truth, "{word:?} is in {truth:?}, not {told:?}");
            }
            (Request::MapVacant(region), Reply::Mapped(_)) => self.on_mapped(scope, region),
            (Request::MapAnywhere { len, mapping, .. }, &Reply::Mapped(start)) => {
                self.on_mapped(scope, Region { span: Span::at(start, len), mapping });
            }
            (Request::Protect(span, prot), Reply::Begun { .. }) => {
                self.protect(scope, span, |old| Prot(old.0 | prot.0));
            }
            (Request::Protect(span, prot), Reply::Done) => self.protect(scope, span, |_| prot),
            _ => {}
        }
    }

    /// The caller believes that a change which it began is complete.
    pub fn on_changed(&mut self, scope: Scope, request: Request) {
        match request {
            Request::Protect(span, prot) => self.protect(scope, span, |_| prot),
            Request::Replace(span, mapping) => {
                for page in self.pages_in(scope, span) {
                    let truth = self.truth(page);
                    truth.mapping =
                        mapping.map(|mapping| mapping_at(page, Region { span, mapping }));
                    require!(self, truth.words.is_none(), "{page:?} outlived its mapping");
                }
            }
            Request::LeaveTo(..) => {}
            _ => self.fail(format!("{request:?} began a change")),
        }
    }

    /// Nobody may use the span from now on, although its pages are still there.
    pub fn on_unmapped(&mut self, scope: Scope, span: Span) {
        self.pages_in(scope, span).into_iter().for_each(|page| self.truth(page).mapping = None);
    }

    fn on_mapped(&mut self, scope: Scope, region: Region) {
        for page in self.pages_in(scope, region.span) {
            let old = self.truth(page).mapping.replace(mapping_at(page, region));
            require!(self, old.is_none(), "{page:?} was mapped twice");
        }
    }

    fn protect(&mut self, scope: Scope, span: Span, new: impl Fn(Prot) -> Prot) {
        for page in self.pages_in(scope, span) {
            match &mut self.truth(page).mapping {
                Some(mapping) => mapping.prot = new(mapping.prot),
                None => self.fail(format!("{page:?} was protected while not mapped")),
            }
        }
    }

    fn pages_in(&self, (authority, nodes): Scope, span: Span) -> Vec<Page> {
        let pages = self.pages.range(span.start.page()..span.end.page()).map(|(page, _)| *page);
        pages.filter(|page| authorities(page.span(), nodes) == [authority]).collect()
    }
}
