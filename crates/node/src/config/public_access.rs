//! The values that put a gateway behind a proxy, or open it to pages of other origins.

use std::{net::IpAddr, str::FromStr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use url::Url;

/// One IP address, or a network in CIDR notation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct AddressRange(IpNet);

impl AddressRange {
    pub fn contains(&self, address: IpAddr) -> bool {
        self.0.contains(&address.to_canonical())
    }
}

impl FromStr for AddressRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let address = text.parse::<IpAddr>().map(|address| address.to_canonical().into());
        let range: IpNet = address.or_else(|_| text.parse()).map_err(|_| {
            format!("expected an IP address or a network such as 10.0.0.0/24, got {text:?}")
        })?;
        if range.prefix_len() == 0 {
            return Err(format!("{text} would let every client choose its own address"));
        }
        Ok(Self(range))
    }
}

impl TryFrom<String> for AddressRange {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<AddressRange> for String {
    fn from(range: AddressRange) -> Self {
        range.0.to_string()
    }
}

/// `*`, or a web origin as a browser writes it in the `Origin` header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct AllowedOrigin(String);

impl AllowedOrigin {
    pub fn matches(&self, origin: &[u8]) -> bool {
        self.0 == "*" || self.0.as_bytes() == origin
    }
}

impl TryFrom<String> for AllowedOrigin {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if text == "*" {
            return Ok(Self(text));
        }
        let origin = Url::parse(&text).ok().and_then(|url| {
            let origin = url.origin().ascii_serialization();
            (url.as_str() == format!("{origin}/") && !origin.contains('*')).then_some(origin)
        });
        origin.map(Self).ok_or_else(|| {
            format!("expected \"*\" or an origin such as https://app.example.com, got {text:?}")
        })
    }
}
