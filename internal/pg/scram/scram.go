// Package scram implements both sides of SCRAM-SHA-256 (RFC 7677) for a proxy.
//
// Verifying a client's proof reveals its ClientKey, which is sufficient to
// authenticate to every server that stores the same verifier. SCRAM libraries
// neither expose that key nor accept it instead of a password.
package scram

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/xdg-go/stringprep"
)

// Mechanism is the SASL name of the mechanism.
const Mechanism = "SCRAM-SHA-256"

const saltBytes = 16

// The errors of an exchange.
var (
	ErrMalformed     = errors.New("malformed SCRAM message")
	ErrWrongPassword = errors.New("the SCRAM proof or signature does not match the verifier")
)

var (
	verifierPattern    = regexp.MustCompile(`^SCRAM-SHA-256\$(\d+):([^$]+)\$([^:]+):(.+)$`)
	clientFirstPattern = regexp.MustCompile(`^([ny],,)(n=[^,]*,r=([^,]+)(?:,.*)?)$`)
	clientFinalPattern = regexp.MustCompile(`^(c=([^,]+),r=([^,]+)(?:,.*)?),p=([^,]+)$`)
	serverFirstPattern = regexp.MustCompile(`^r=([^,]+),s=([^,]+),i=(\d{1,7})$`)
)

// Key is a SHA-256 value.
type Key = [sha256.Size]byte

// Verifier is the value that PostgreSQL stores in pg_authid.rolpassword.
type Verifier struct {
	iterationCount, salt string
	storedKey, serverKey Key
}

// Keys authenticate a client to any server with the verifier that they came from. They are secret.
type Keys struct {
	clientKey, serverKey Key
	iterationCount, salt string
	password             string
}

// AddPassword returns keys that also authenticate to a server whose verifier of password has another salt.
func (k Keys) AddPassword(password string) Keys {
	k.password = password
	return k
}

// deriveKeys returns the keys of a password for a server's iteration count and salt.
func deriveKeys(password, iterationCount, salt string) (Keys, error) {
	if prepared, err := stringprep.SASLprep.Prepare(password); err == nil { // PostgreSQL uses an invalid password as it is.
		password = prepared
	}
	count, countErr := strconv.Atoi(iterationCount)
	decodedSalt, saltErr := base64.StdEncoding.DecodeString(salt)
	salted, err := pbkdf2.Key(sha256.New, password, decodedSalt, count, sha256.Size)
	if err := errors.Join(countErr, saltErr, err); err != nil {
		return Keys{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return Keys{clientKey: computeHMAC(Key(salted), "Client Key"), serverKey: computeHMAC(Key(salted), "Server Key")}, nil
}

// ParseVerifier parses SCRAM-SHA-256$iterations:salt$StoredKey:ServerKey.
func ParseVerifier(text string) (*Verifier, error) {
	if fields := verifierPattern.FindStringSubmatch(text); fields != nil {
		storedKey, isStoredKeyValid := decodeKey(fields[3])
		serverKey, isServerKeyValid := decodeKey(fields[4])
		if isStoredKeyValid && isServerKeyValid {
			return &Verifier{iterationCount: fields[1], salt: fields[2], storedKey: storedKey, serverKey: serverKey}, nil
		}
	}
	return nil, errors.New("the password is not stored as a SCRAM-SHA-256 verifier")
}

// NewMockVerifier returns a verifier that no proof matches. Its salt depends only
// on secret and user, so an exchange does not reveal that the role is missing.
func NewMockVerifier(secret, user string) *Verifier {
	salt := computeHMAC(sha256.Sum256([]byte(secret)), user)
	return &Verifier{iterationCount: "4096", salt: encodeBase64(salt[:saltBytes])}
}

// ServerExchange is the server side of one authentication.
type ServerExchange struct {
	// Challenge is the server-first-message.
	Challenge string

	verifier                       *Verifier
	header, clientFirstBare, nonce string
}

// StartServerExchange processes the client-first-message.
func StartServerExchange(verifier *Verifier, clientFirst string) (*ServerExchange, error) {
	fields := clientFirstPattern.FindStringSubmatch(clientFirst)
	if fields == nil {
		return nil, fmt.Errorf("%w: expected a client-first-message without channel binding", ErrMalformed)
	}
	nonce := fields[3] + rand.Text()
	return &ServerExchange{
		Challenge: fmt.Sprintf("r=%s,s=%s,i=%s", nonce, verifier.salt, verifier.iterationCount),
		verifier:  verifier, header: fields[1], clientFirstBare: fields[2], nonce: nonce,
	}, nil
}

// VerifyProof checks the client-final-message, and returns the client's keys and the server-final-message.
func (e *ServerExchange) VerifyProof(clientFinal string) (Keys, string, error) {
	fields := clientFinalPattern.FindStringSubmatch(clientFinal)
	if fields == nil || fields[2] != encodeBase64([]byte(e.header)) || fields[3] != e.nonce {
		return Keys{}, "", fmt.Errorf("%w: expected a client-final-message with the header and nonce of this exchange", ErrMalformed)
	}
	proof, isValid := decodeKey(fields[4])
	transcript := e.clientFirstBare + "," + e.Challenge + "," + fields[1]
	clientKey := xorKeys(proof, computeHMAC(e.verifier.storedKey, transcript))
	storedKey := sha256.Sum256(clientKey[:])
	if !isValid || !hmac.Equal(storedKey[:], e.verifier.storedKey[:]) {
		return Keys{}, "", ErrWrongPassword
	}
	keys := Keys{clientKey: clientKey, serverKey: e.verifier.serverKey, iterationCount: e.verifier.iterationCount, salt: e.verifier.salt}
	return keys, formatServerFinal(e.verifier.serverKey, transcript), nil
}

// ClientExchange is the client side of one authentication.
type ClientExchange struct {
	keys                       Keys
	nonce, expectedServerFinal string
}

// StartClientExchange returns an exchange and its client-first-message.
func StartClientExchange(keys Keys) (*ClientExchange, string) {
	nonce := rand.Text()
	return &ClientExchange{keys: keys, nonce: nonce}, "n,,n=,r=" + nonce
}

// ComputeProof processes the server-first-message and returns the client-final-message.
func (e *ClientExchange) ComputeProof(serverFirst string) (string, error) {
	fields := serverFirstPattern.FindStringSubmatch(serverFirst)
	if fields == nil || !strings.HasPrefix(fields[1], e.nonce) {
		return "", fmt.Errorf("%w: expected a server-first-message with the nonce of this exchange", ErrMalformed)
	}
	if salt, iterationCount :=
		fields[2], fields[3]; e.keys.password != "" && (salt != e.keys.salt || iterationCount != e.keys.iterationCount) {
		var err error
		if e.keys, err = deriveKeys(e.keys.password, iterationCount, salt); err != nil {
			return "", err
		}
	}
	withoutProof := "c=biws,r=" + fields[1]
	transcript := "n=,r=" + e.nonce + "," + serverFirst + "," + withoutProof
	e.expectedServerFinal = formatServerFinal(e.keys.serverKey, transcript)
	proof := xorKeys(e.keys.clientKey, computeHMAC(sha256.Sum256(e.keys.clientKey[:]), transcript))
	return withoutProof + ",p=" + encodeBase64(proof[:]), nil
}

// VerifySignature checks the server-final-message.
func (e *ClientExchange) VerifySignature(serverFinal string) error {
	if e.expectedServerFinal == "" || !hmac.Equal([]byte(serverFinal), []byte(e.expectedServerFinal)) {
		return ErrWrongPassword
	}
	return nil
}

func formatServerFinal(serverKey Key, transcript string) string {
	signature := computeHMAC(serverKey, transcript)
	return "v=" + encodeBase64(signature[:])
}

func computeHMAC(key Key, message string) Key {
	hash := hmac.New(sha256.New, key[:])
	hash.Write([]byte(message))
	return Key(hash.Sum(nil))
}

func xorKeys(left, right Key) (result Key) {
	subtle.XORBytes(result[:], left[:], right[:])
	return result
}

func encodeBase64(data []byte) string { return base64.StdEncoding.EncodeToString(data) }

func decodeKey(text string) (key Key, isValid bool) {
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(data) != len(key) {
		return key, false
	}
	return Key(data), true
}
