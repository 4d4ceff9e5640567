//! What we and etcd prove ourselves to each other with.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::{env, fs};

use rustls::crypto::{CryptoProvider, ring};
use rustls::sign::CertifiedKey;
use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, TlsConfig, parse_pem};

use crate::Error;

// `etcdctl` reads the same three, so a site has usually set them already.
const AUTHORITY: &str = "ETCDCTL_CACERT";
const OWN: &str = "ETCDCTL_CERT";
const KEY: &str = "ETCDCTL_KEY";

/// Files in PEM format.
#[derive(Clone)]
pub struct Certificates {
    /// Who may have signed etcd's certificate.
    pub authority: Option<PathBuf>,
    pub own: Option<PathBuf>,
    pub key: Option<PathBuf>,
}

impl Certificates {
    pub fn from_environment() -> Certificates {
        let file = |name| env::var_os(name).filter(|path| !path.is_empty()).map(PathBuf::from);
        Certificates { authority: file(AUTHORITY), own: file(OWN), key: file(KEY) }
    }

    pub(crate) fn load(&self) -> Result<TlsConfig, Error> {
        let unset =
            || Error::Etcd(format!("set {AUTHORITY} to the authority that signed for etcd"));
        let authorities = chain(AUTHORITY, self.authority.as_ref().ok_or_else(unset)?)?;
        let own = match (&self.own, &self.key) {
            (None, None) => None,
            (Some(own), Some(key)) => {
                let pem = fs::read(key).map_err(|why| bad(KEY, key, why))?;
                let secret = PrivateKey::from_pem(&pem).map_err(|why| bad(KEY, key, why))?;
                let chain = chain(OWN, own)?;
                // `ureq` would panic, at its first request.
                check_pair(&chain[0], &secret).map_err(|why| bad(KEY, key, why))?;
                Some(ClientCert::new_with_certs(&chain, secret))
            }
            _ => return Err(Error::Etcd(format!("set both {OWN} and {KEY}, or neither"))),
        };
        let settings = TlsConfig::builder().unversioned_rustls_crypto_provider(provider().into());
        Ok(settings.root_certs(authorities.into()).client_cert(own).build())
    }
}

fn chain(variable: &str, path: &Path) -> Result<Vec<Certificate<'static>>, Error> {
    let pem = fs::read(path).map_err(|why| bad(variable, path, why))?;
    let certificate = |item| if let PemItem::Certificate(it) = item { Some(it) } else { None };
    let all = Vec::from_iter(parse_pem(&pem).flatten().filter_map(certificate));
    if all.is_empty() { Err(bad(variable, path, "it holds no certificate")) } else { Ok(all) }
}

fn check_pair(certificate: &Certificate, key: &PrivateKey) -> Result<(), String> {
    let (chain, key) = (vec![certificate.der().to_vec().into()], key.der().to_vec().try_into()?);
    let pair = CertifiedKey::from_der(chain, key, &provider());
    pair.map(drop).map_err(|why| format!("it does not go with {OWN} ({why})"))
}

/// The nodes' own connections use `ring` already, and are no safer against quantum computers.
#[allow(deprecated)]
fn provider() -> CryptoProvider {
    ring::default_provider()
}

fn bad(variable: &str, path: &Path, why: impl Display) -> Error {
    Error::Etcd(format!("{variable} is {}: {why}", path.display()))
}
