//! From a folder's path or a URL to the object store behind it.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::http::HttpBuilder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientOptions, ObjectStore};
use reqwest::header::{CONTENT_LENGTH, ETAG};
use reqwest::{Method, StatusCode};
use url::Url;

use crate::Error;

/// A key at 2^21 rows is 128 MiB, and hundreds of workers may be fetching theirs from one server.
const REQUEST_TIME_MAX: &str = "1h";
const ERROR_PAGE_BYTES_MAX: usize = 2 << 10;
/// A read that brings nothing for this long is tried again. A key store gives up sooner by itself, to ask another mirror.
const READ_SILENCE_MAX: Duration = Duration::from_secs(45);
/// The answer to a `HEAD` has no page, so this names both causes.
const FORBIDDEN_READ_ADVICE: &str = "check the credentials. If they are right: S3, and a CDN in front of it, also give this \
    answer for a file that is merely absent, unless the reader has s3:ListBucket. Allow that, beside s3:GetObject. The server said: ";
const WRONG_CREDENTIALS_CODES: [&str; 3] = ["InvalidAccessKeyId", "SignatureDoesNotMatch", "RequestTimeTooSkewed"];
const WRONG_CREDENTIALS_ADVICE: &str = "the store does not accept the request's signature. Check AWS_ACCESS_KEY_ID, \
    AWS_SECRET_ACCESS_KEY, the region and this machine's clock. The server said: ";
/// If one of these options is set, the S3 client does not fall back to the machine's own role.
#[cfg(feature = "s3")]
const CREDENTIAL_OPTIONS: [&str; 5] = [
    "aws_access_key_id",
    "aws_web_identity_token_file",
    "aws_container_credentials_relative_uri",
    "aws_container_credentials_full_uri",
    "aws_skip_signature",
];

/// The store behind a folder or a URL, and the path that the location names in it.
pub fn open_object_store(location: &str) -> Result<(Arc<dyn ObjectStore>, Path), Error> {
    open_location(location, true)
}

/// The same, for a reader that streams each file, whatever its size. The server then need not send `Content-Length`.
pub(crate) fn open_without_lengths(location: &str) -> Result<(Arc<dyn ObjectStore>, Path), Error> {
    open_location(location, false)
}

fn open_location(location: &str, needs_lengths: bool) -> Result<(Arc<dyn ObjectStore>, Path), Error> {
    refuse_user_info(location)?;
    let opened = match location.contains("://").then(|| Url::parse(location)) {
        None => open_folder(location.as_ref()),
        Some(Ok(url)) if url.query().is_some() => return Err(Error::SecretInUrl),
        Some(Ok(url)) => open_url(&url, aws_options(), Connector { read_silence_max: READ_SILENCE_MAX, needs_lengths }),
        // A password with a slash in it makes a URL malformed, and the usual error would show it.
        Some(Err(_)) if location.contains('@') => return Err(Error::SecretInUrl),
        Some(Err(malformed)) => Err(malformed.into()),
    };
    opened.map_err(|reason| Error::Location { location: location.into(), reason: reason.to_string() })
}

/// Fails if a URL in `locations` has a user's name or a password. This takes a list of mirrors before it is split, since a
/// password may hold a comma.
pub(crate) fn refuse_user_info(locations: &str) -> Result<(), Error> {
    let mut authorities = locations.split("://").skip(1).filter_map(|rest| rest.split('/').next());
    if authorities.any(|authority| authority.contains('@')) { Err(Error::SecretInUrl) } else { Ok(()) }
}

/// Lets HTTP clients use TLS. They ask for the process's default provider, and ring is the only one linked.
pub fn install_tls() {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, which public keys do not need")]
    let _already_installed = rustls::crypto::ring::default_provider().install_default();
}

fn open_folder(folder: &std::path::Path) -> anyhow::Result<(Arc<dyn ObjectStore>, Path)> {
    let folder = resolve(&std::path::absolute(folder)?);
    // A real setup cannot be repeated, so what it writes must survive a power cut.
    Ok((Arc::new(LocalFileSystem::new().with_fsync(true)), Path::from_absolute_path(folder)?))
}

/// Resolves `..`, which a store's paths may not hold, and symbolic links. The last parts of the path need not exist.
fn resolve(path: &std::path::Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) => resolve(parent).join(name),
        _ => path.to_owned(),
    })
}

/// The `AWS_` variables, under the names that `object_store` has for them.
fn aws_options() -> Vec<(String, String)> {
    let variables =
        std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    variables.filter(|(name, _)| name.starts_with("AWS_")).map(|(name, value)| (name.to_lowercase(), value)).collect()
}

/// The scheme alone says which kind of store a URL names. A public bucket's `https://` address is a web server like any.
fn open_url(
    url: &Url,
    aws: Vec<(String, String)>,
    connector: Connector,
) -> anyhow::Result<(Arc<dyn ObjectStore>, Path)> {
    install_tls();
    // Plain HTTP is as safe as the manifest is: objects are checked by hash, and nodes compare manifests over TLS.
    let options = [("allow_http", "true"), ("timeout", REQUEST_TIME_MAX)].map(|(k, v)| (k.to_owned(), v.to_owned()));
    let options = options.into_iter().chain(aws.iter().cloned());
    let objects: Arc<dyn ObjectStore> = match url.scheme() {
        "http" | "https" => {
            let builder = HttpBuilder::new().with_url(&url[..url::Position::BeforePath]);
            Arc::new(configured(builder, options, HttpBuilder::with_config).with_http_connector(connector).build()?)
        }
        #[cfg(feature = "s3")]
        "s3" | "s3a" => {
            use object_store::aws::AmazonS3Builder;
            let is_set = |wanted: &str| aws.iter().any(|(name, value)| name == wanted && !value.is_empty());
            anyhow::ensure!(
                !is_set("aws_profile") || CREDENTIAL_OPTIONS.into_iter().any(is_set),
                "AWS_PROFILE is set, but profiles are not read. Export that profile's credentials as AWS_ variables, or \
                 unset AWS_PROFILE to use this machine's own role"
            );
            let builder =
                configured(AmazonS3Builder::new().with_url(url.as_str()), options, AmazonS3Builder::with_config);
            Arc::new(builder.with_http_connector(connector).build()?)
        }
        #[cfg(not(feature = "s3"))]
        "s3" | "s3a" => anyhow::bail!("this program was built without the feature `s3`"),
        "file" => return open_folder(&url.to_file_path().map_err(|()| anyhow::anyhow!("it names another host"))?),
        other => anyhow::bail!("{other}:// is not known"),
    };
    Ok((objects, Path::from_url_path(url.path())?))
}

/// Gives a builder those of the options that it knows.
fn configured<Builder, Key: FromStr>(
    builder: Builder,
    options: impl Iterator<Item = (String, String)>,
    set: impl Fn(Builder, Key, String) -> Builder,
) -> Builder {
    let known = options.filter_map(|(key, value)| Some((key.parse().ok()?, value)));
    known.fold(builder, |builder, (key, value)| set(builder, key, value))
}

/// Makes clients that read only the start of an error page, where `object_store` would hold all of it, however long.
/// They also end a read that has stalled, and say what a refused read may mean.
#[derive(Debug)]
struct Connector {
    read_silence_max: Duration,
    /// If not, a file may come with no `Content-Length`, as through a proxy. Its size then reads as 0.
    needs_lengths: bool,
}

#[derive(Debug)]
struct Client {
    reads: HttpClient,
    /// This has no limit on silence, since a server says nothing for as long as an upload lasts. Most stores are only
    /// read, and making a client loads the system's certificates, so it is made for the first write.
    writes: tokio::sync::OnceCell<HttpClient>,
    options: ClientOptions,
    needs_lengths: bool,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let reads = ReqwestConnector::default().connect(&options.clone().with_read_timeout(self.read_silence_max))?;
        Ok(HttpClient::new(Client {
            reads,
            writes: Default::default(),
            options: options.clone(),
            needs_lengths: self.needs_lengths,
        }))
    }
}

#[async_trait::async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_read = [Method::GET, Method::HEAD].contains(request.method());
        let client = if is_read {
            &self.reads
        } else {
            let writes = self.writes.get_or_try_init(async || ReqwestConnector::default().connect(&self.options));
            writes.await.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?
        };
        let may_lack_length = !self.needs_lengths && request.method() == Method::GET;
        let mut response = client.execute(request).await?;
        if may_lack_length && !response.headers().contains_key(CONTENT_LENGTH) {
            // `object_store` insists on a length, though it streams to the body's end. A stream uses the length only to
            // resume a broken read, which it does not try without an ETag.
            response.headers_mut().insert(CONTENT_LENGTH, 0.into());
            response.headers_mut().remove(ETAG);
        }
        if response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let (mut chunks, mut page) = (body.bytes_stream(), Vec::new());
        while page.len() < ERROR_PAGE_BYTES_MAX
            && let Some(Ok(chunk)) = chunks.next().await
        {
            page.extend(chunk.iter().take(ERROR_PAGE_BYTES_MAX - page.len()));
        }
        let page = String::from_utf8_lossy(&page);
        let advice = match head.status {
            StatusCode::FORBIDDEN if WRONG_CREDENTIALS_CODES.iter().any(|code| page.contains(code)) => {
                WRONG_CREDENTIALS_ADVICE
            }
            StatusCode::FORBIDDEN if is_read => FORBIDDEN_READ_ADVICE,
            _ => "",
        };
        Ok(HttpResponse::from_parts(head, format!("{advice}{page}").into()))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use object_store::ObjectStoreExt;

    use super::*;

    /// Opening a store sends nothing.
    pub fn open(url: &str, aws: &[(&str, &str)]) -> anyhow::Result<(Arc<dyn ObjectStore>, Path)> {
        let aws = aws.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        open_url(&url.parse()?, aws, Connector { read_silence_max: Duration::from_millis(500), needs_lengths: true })
    }

    #[test]
    fn an_https_address_is_a_web_server_whatever_its_host() {
        for host in [
            "bucket.s3.eu-west-1.amazonaws.com",
            "s3.eu-west-1.amazonaws.com",
            "keys-1.eu-west-1.elb.amazonaws.com",
            "account.r2.cloudflarestorage.com",
            "account.blob.core.windows.net",
        ] {
            let (objects, root) = open(&format!("https://{host}/rollup/keys"), &[]).unwrap();
            assert_eq!((objects.to_string().as_str(), root.as_ref()), ("HttpStore", "rollup/keys"), "{host}");
        }
    }

    #[test]
    fn a_store_that_would_keep_nothing_is_refused() {
        assert!(open("memory:///keys", &[]).is_err());
    }

    #[cfg(feature = "s3")]
    #[test]
    fn a_profile_is_not_passed_over_in_silence() {
        let options = [
            ("aws_endpoint", "http://127.0.0.1:1"),
            ("aws_profile", "operator"),
            ("aws_access_key_id", "id"),
            ("aws_secret_access_key", "secret"),
        ];
        assert!(open("s3://bucket/keys", &options[..2]).unwrap_err().to_string().contains("AWS_PROFILE"));
        open("s3://bucket/keys", &options).unwrap();
    }

    #[tokio::test]
    async fn a_read_that_stalls_is_tried_again() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (objects, _) = open(&format!("http://{}", listener.local_addr().unwrap()), &[]).unwrap();
        std::thread::spawn(move || {
            let _never_answered = listener.accept().unwrap();
            for mut stream in listener.incoming().flatten() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                let _ = stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\nConnection: close\r\n\r\nbytes");
            }
        });
        let read = async { objects.get(&"file".into()).await?.bytes().await };
        assert_eq!(tokio::time::timeout(Duration::from_secs(240), read).await.unwrap().unwrap(), "bytes");
    }
}
