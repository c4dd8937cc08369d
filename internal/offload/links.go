package offload

import (
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// HasStub reports whether link needs a load.
func HasStub(link evidence.Delivery) bool {
	return IsStubEntry(link.Subject) || IsStubCertificate(link.Echo) || IsStubCertificate(link.Certificate)
}

// OffloadLink returns link with stubs. A confirmation certificate stays, since the order and the release time of link depend on it.
func (p *Pool) OffloadLink(link evidence.Delivery) evidence.Delivery {
	if p == nil {
		return link
	}
	if subject, echo := p.OffloadEntry(link.Subject), p.OffloadCertificate(link.Echo); subject != link.Subject || echo != link.Echo {
		link.Link = &evidence.Link{Ready: link.Ready, Subject: subject, Echo: echo, Stamp: link.Stamp}
	}
	if !IsStubCertificate(link.Certificate) && !p.roster.IsConfirmed(link) {
		link.Certificate = p.OffloadCertificate(link.Certificate)
	}
	return link
}

// OffloadLinks returns a copy of links with the result of OffloadLink for each.
func (p *Pool) OffloadLinks(links []evidence.Delivery) []evidence.Delivery {
	links = slices.Clone(links)
	for index, link := range links {
		links[index] = p.OffloadLink(link)
	}
	return links
}

// LoadLink returns link without stubs.
func (p *Pool) LoadLink(link evidence.Delivery) (evidence.Delivery, error) {
	if !HasStub(link) {
		return link, nil
	}
	subject, subjectError := p.LoadEntry(link.Subject)
	echo, echoError := p.LoadCertificate(link.Echo)
	certificate, certificateError := p.LoadCertificate(link.Certificate)
	loaded := &evidence.Link{Ready: link.Ready, Subject: subject, Echo: echo, Stamp: link.Stamp}
	return evidence.Delivery{Link: loaded, Certificate: certificate}, errors.Join(subjectError, echoError, certificateError)
}

// LoadLinks returns a copy of links without stubs.
func (p *Pool) LoadLinks(links []evidence.Delivery) (_ []evidence.Delivery, err error) {
	links = slices.Clone(links)
	for index, link := range links {
		if links[index], err = p.LoadLink(link); err != nil {
			return nil, err
		}
	}
	return links, nil
}

// LoadMessage returns message, or a copy without stubs if it has any.
func (p *Pool) LoadMessage(message wire.Message) (wire.Message, error) {
	switch message := message.(type) {
	case *wire.Block:
		return loadFields(p, message, func(m *wire.Block) linkFields { return linkFields{&m.Locks} })
	case *wire.Submit:
		return loadFields(p, message, func(m *wire.Submit) linkFields { return linkFields{&m.Locks} })
	case *wire.Supply:
		return loadFields(p, message, func(m *wire.Supply) linkFields { return linkFields{&m.Deliveries, &m.Locks} })
	case *wire.LockReply:
		return loadFields(p, message, func(m *wire.LockReply) linkFields { return linkFields{&m.Chain} })
	}
	return message, nil
}

// linkFields are the fields of a message that can have stubs.
type linkFields []*[]evidence.Delivery

func loadFields[T any](p *Pool, message *T, listFields func(*T) linkFields) (_ *T, err error) {
	if !slices.ContainsFunc(listFields(message), func(links *[]evidence.Delivery) bool { return slices.ContainsFunc(*links, HasStub) }) {
		return message, nil
	}
	message = new(*message)
	for _, links := range listFields(message) {
		if *links, err = p.LoadLinks(*links); err != nil {
			return nil, err
		}
	}
	return message, nil
}
