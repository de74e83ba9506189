package shardmap

// Router is the registration of a running router. It is not part of State, because no routing depends on it.
type Router struct {
	Name string `json:"name"`
	// Address is the host:port that applications connect to.
	Address string `json:"address"`
	// AdminAddress is the host:port of the HTTPS listener that requires the cluster's client certificate.
	AdminAddress string `json:"admin_address"`
}
